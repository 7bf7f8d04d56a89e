coldpage_add_module(db DEPENDENCIES coldpage_pack coldpage_fleet
  SUBDIRECTORIES base manifest lease commit engine lifecycle transfer history
  TEST_DEPENDENCIES coldpage_test_packed_database)
