// The main function of every program of C++ tests.

#include <gmock/gmock.h>

#include "base/exit.h"

int main(int argc, char** argv) {
  testing::InitGoogleMock(&argc, argv);
  caravan::exit_without_handlers(RUN_ALL_TESTS());
}
