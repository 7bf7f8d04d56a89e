# An empty page of a listing admitted a wrong master key

Found by a model that compared the code with Azure's documentation.

**Symptom.** After one empty first page of `keys/branch/`, a process stored a branch key for a wrong master key. Nodes with that key then passed
`/health`, and failed every query.

**Cause and fix.** The check read one page. `BranchKeySet::ReadKeys` follows the continuation token.

**Test.** `test_empty_listing_page_admits_no_wrong_master_key`.
