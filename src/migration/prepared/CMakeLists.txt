caravan_library(prepared USES caravan::transfer)
