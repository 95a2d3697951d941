caravan_library(simulated USES caravan::process caravan::scenario TEST_USES caravan::guest)
