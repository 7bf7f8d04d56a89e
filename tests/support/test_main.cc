#include <gmock/gmock.h>

#include "util/linked_sqlite.h"

int main(int argc, char** argv) {
  coldpage::InitializeLinkedSqlite();
  testing::InitGoogleMock(&argc, argv);
  return RUN_ALL_TESTS();
}
