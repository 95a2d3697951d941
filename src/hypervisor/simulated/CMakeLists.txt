caravan_library(simulated USES caravan::process TEST_USES caravan::guest)
