coldpage_add_module(join_index DEPENDENCIES coldpage_btree
  SUBDIRECTORIES format reader builder patches)
