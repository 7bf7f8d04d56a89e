"""The checks of undeletes, purges and backups, on constructed records."""

import pytest

from constructed_history import History
from fault_test.record import FAILED, OK, UNKNOWN
from fault_test.schema import ABSENT_STATE, UNDELETED_STATE


@pytest.fixture
def history() -> History:
    history = History()
    history.write("0", "a", 0, 1)
    return history


@pytest.mark.parametrize("outcome", [OK, UNKNOWN])
@pytest.mark.parametrize("kinds, final_chain, is_correct", [
    (["delete"], "0a", True),
    (["delete"], "0", False),
    (["purge"], "0a", False),
    (["delete", "purge"], "0a", False),
])
def test_undelete_restores_the_deleted_state(history: History, outcome: str, kinds: list[str],
                                             final_chain: str, is_correct: bool) -> None:
    for index, kind in enumerate(kinds):
        history.replace(kind, ABSENT_STATE, 2 + index, 2.5 + index)
    history.replace("undelete", UNDELETED_STATE, 6, 7, outcome)
    assert (history.check(final_chain) == set()) == is_correct


@pytest.mark.parametrize("start_time, expected_promises", [(4, {"P4"}), (20, set())])
def test_undelete_finds_a_delete_within_the_restore_window(
        history: History, start_time: float, expected_promises: set[str]) -> None:
    history.replace("delete", ABSENT_STATE, 2, 3)
    undelete = history.add("undelete", start_time, start_time + 1, FAILED, "NOT_FOUND")
    undelete.new_state = UNDELETED_STATE
    history.replace("undelete", UNDELETED_STATE, 30, 31)
    assert history.check("0a") == expected_promises


@pytest.mark.parametrize("backup_chain, expected_promises", [
    ("0a", set()), ("0", {"P6"}), ("0ab", {"P1", "P2"})])
def test_backup_has_a_version_that_was_current_during_its_run(
        history: History, backup_chain: str, expected_promises: set[str]) -> None:
    history.write("0a", "b", 2, 3, FAILED, "UNAVAILABLE")
    history.read(backup_chain, 2, 4, "backup")
    assert history.check("0a") == expected_promises


@pytest.mark.parametrize("error_code, start_time, expected_promises", [
    ("NO_SUCH_DATABASE", -5, set()), ("NO_SUCH_DATABASE", 2, {"P6"}),
    ("CORRUPT_OBJECT", -5, {"backup"})])
def test_backup_is_readable_or_not_yet_copied(history: History, error_code: str, start_time: float,
                                              expected_promises: set[str]) -> None:
    history.add("backup", start_time, 4, FAILED, error_code)
    assert history.check("0a") == expected_promises
