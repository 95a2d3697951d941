caravan_library(roll USES caravan::placement absl::time)
