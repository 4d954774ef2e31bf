"""Runs from the initial state: one that the real rules must allow, and the attacks that they must stop.

A to E are the first epoch's honest validators. The two Byzantine ones sign everything, so three honest signatures
make a lock or a commit certificate, and all five a fast one. replay.py has the rest of the notation.
"""


def a_long_life(run):
    """Every action, and finality by both paths: in a first view, in a later one, and in each of three epochs."""
    a = ["a" * height for height in range(10)]
    run.ends = {a[4]: 0, a[7]: 1}
    run.vote("ABCDE", a[1])
    run.do("propose", "A", block=a[1])
    run.do("repeat_vote", "A", block=a[1])
    run.vote("ABC", a[2], a[3])
    run.commit("ABC", 0, a[2])
    assert run.state("A", "head") == a[3], "a further lock keeps the tail that extends it"
    run.vote("D", "ab")
    run.lock("D", 0, a[2])
    assert run.state("D", "stopped"), "a lock that conflicts with a vote stops the voting"

    run.change_view("ABCDE", 1, a[3], heard="ABC")
    run.do("commit", "ABC")
    run.vote("E", a[4], sync=False)
    run.crash("E")
    assert run.state("E", "head") == a[3], "a crash loses what was not synced"
    run.vote("ABCDE", a[4])

    run.begin_epoch("BCDEF", 1, a[4])
    run.vote("BCDEF", a[5])
    run.lose_disk("C")
    run.change_view("DEF", 2, a[5])
    run.finalize("DEF", a[6])
    run.finalize("DEF", a[7])

    run.begin_epoch("CDEFG", 2, a[7])
    run.do("rejoined", "C", block=a[7])
    run.finalize("CDE", a[8])
    run.change_view("CDEFG", 1, a[8], heard="EFG")
    run.vote("CDEFG", a[9])

    fast, by_commits = [(0, 0, 1), (0, 1, 4), (1, 0, 5), (2, 1, 9)], [(0, 0, 2), (0, 1, 3), (1, 2, 7), (2, 0, 8)]
    assert all(run.finality(epoch, view, a[height]) == "fast" for epoch, view, height in fast)
    assert all(run.finality(epoch, view, a[height]) == "commit" for epoch, view, height in by_commits)
    assert run.finality(0, 0, a[3]) is None, "a lock is not final"


def start_over(run):
    """The end of many attacks: view 1 starts from the genesis block, and makes "b" final."""
    run.change_view("CDE", 1, "")
    run.finalize("CDE", "b")


def commit_to_both(run, view):
    """The end of others: one view has locks on rival chains, and C commits to the lower and then to the higher."""
    run.commit("ABC", view, "a")
    run.commit("CDE", view, "bb")


def vote_for_rivals(run):
    run.vote("ABC", "a")
    run.vote("CDE", "b", "bb")
    commit_to_both(run, 0)


def zyzzyva(run):
    """A hidden lock of view 0 outranks the seven votes of view 1."""
    run.vote("ABC", "a")
    run.report("ABCDE", 1)
    run.open("ABCDE", "", heard="CDE")
    run.vote("ABCDE", "b")
    run.change_view("ABC", 2, "a", byzantine_lock=(0, "a"))
    run.do("commit", "ABC")


def two_small_locks(run):
    run.vote("AB", "a")
    run.vote("DE", "b", "bb")
    commit_to_both(run, 0)


def go_back_to_a_lower_lock(run):
    run.vote("ABC", "a")
    run.finalize("ABC", "aa")
    run.lock("C", 0, "a")
    run.change_view("CDE", 1, "a")
    run.finalize("CDE", "ab")


def lock_below_a_fast_block(run):
    run.vote("ABCDE", "a", "aa")
    run.lock("CDE", 0, "a")
    run.change_view("CDE", 1, "a")
    run.finalize("CDE", "ab")


def vote_on_after_losing(run):
    run.vote("ABC", "a")
    run.vote("D", "b", "bb")
    run.lock("D", 0, "a")
    run.vote("D", "aa")


def commit_after_reporting(run):
    run.vote("ABC", "a")
    run.report("CDE", 1)
    run.commit("ABC", 0, "a")
    run.open("CDE", "", heard="CDE")
    run.lock("CDE", 1, "")
    run.finalize("CDE", "b")


def outnumber_six_votes(run):
    run.vote("ABCD", "a")
    run.vote("E", "b")
    run.change_view("CDE", 1, "b")
    run.do("commit", "CDE")


def drop_five_votes(run):
    run.vote("ABC", "a")
    start_over(run)


def drop_four_commits(run):
    run.vote("ABC", "a")
    run.commit("AB", 0, "a")
    start_over(run)


def drop_seven_opens(run):
    run.vote("ABC", "a")
    run.vote("D", "b")
    run.report("ABCDE", 1)
    run.open("ABCDE", "b", heard="CDE")
    run.change_view("ABC", 2, "a")
    run.do("commit", "ABC")


def drop_seven_votes(run):
    run.vote("ABCDE", "a")
    start_over(run)


def back_a_rival(run):
    run.vote("ABCDE", "a")
    run.change_view("CDE", 1, "b")
    run.do("commit", "CDE")


def strip_the_tails(run):
    run.vote("ABCDE", "a")
    run.report("CDE", 1)
    run.reports["C"]["head"] = ""
    run.open("CDE", "", heard="CDE")
    run.lock("CDE", 1, "")
    run.finalize("CDE", "b")


def hear_no_committer(run):
    run.finalize("ABC", "a")
    run.change_view("CDE", 1, "", heard="DE")
    run.finalize("CDE", "b")


def show_an_old_high_lock(run):
    run.vote("ABC", "a", "aa")
    start_over(run)
    run.change_view("ABC", 2, "aa", byzantine_lock=(0, "aa"))
    run.do("commit", "ABC")


def open_twice(run, crash=False):
    run.vote("A", "a")
    run.vote("E", "b", "bb")
    run.report("ABCDE", 1)
    run.open("AB", "a", heard="ABC")
    run.open("C", "a", heard="ABC", sync=not crash)
    run.crash("C")
    run.open("CDE", "bb", heard="CDE")
    commit_to_both(run, 1)


def forget_an_open(run):
    open_twice(run, crash=True)


def forget_an_early_proposal(run):
    run.report("ABC", 1)
    run.open("A", "", heard="ABC")
    run.do("propose", "A", block="a")
    run.crash("A")
    run.do("propose", "A", block="b")


def forget_a_vote(run):
    run.vote("AB", "a")
    run.vote("C", "a", sync=False)
    run.crash("C")
    run.vote("CDE", "b", "bb")
    commit_to_both(run, 0)


def forget_a_commit(run):
    run.vote("ABC", "a")
    run.commit("AB", 0, "a")
    run.commit("C", 0, "a", sync=False)
    run.crash("C")
    start_over(run)


def forget_a_report(run):
    run.report("C", 1, sync=False)
    run.crash("C")
    run.finalize("ABC", "a")
    run.report("DE", 1)
    run.do("enter", "C", view=1)
    run.open("CDE", "", heard="CDE")
    run.lock("CDE", 1, "")
    run.finalize("CDE", "b")


def build_past_the_end(run):
    run.ends = {"a": 0}
    run.vote("ABCDE", "a", "aa")
    run.begin_epoch("DEF", 1, "a")
    run.finalize("DEF", "ab")


def begin_on_an_abandoned_end(run):
    run.ends = {"a": 0}
    run.vote("ABC", "a")
    run.report("E", 1)
    run.change_view("ACD", 1, "", heard="ADE")
    run.finalize("ACD", "b")
    run.begin_epoch("BEF", 1, "a")
    run.finalize("BEF", "aa")


def show_a_lock_of_the_last_epoch(run):
    run.ends = {"b": 0}
    run.vote("ABC", "a", "aa")
    start_over(run)
    run.begin_epoch("DEF", 1, "b")
    run.commit("DEF", 0, "aa")


def rank_the_origin_by_its_old_view(run):
    run.ends = {"a": 0}
    run.change_view("CDE", 1, "")
    run.finalize("CDE", "a")
    run.begin_epoch("BCDEF", 1, "a")
    run.finalize("BCD", "aa")
    run.change_view("DEF", 2, "a", byzantine_lock=(1, "a"))
    run.finalize("DEF", "ab")


def sign_from_an_empty_disk(run):
    run.finalize("ABC", "a")
    run.lose_disk("C")
    run.finalize("CDE", "b")


def replay_an_old_rejoin(run):
    run.ends = {"a": 0}
    run.vote("ABCDE", "a")
    run.begin_epoch("BCDEF", 1, "a")
    run.finalize("BCD", "aa")
    run.lose_disk("D")
    run.begin_epoch("D", 1, "a")
    run.do("rejoined", "D", block="a")
    run.finalize("DEF", "ab")


def rejoin_the_same_epoch(run):
    run.ends = {"a": 0}
    run.vote("ABC", "a")
    run.vote("DE", "b", "bb")
    run.lose_disk("C")
    run.commit("ABD", 0, "a")
    run.do("rejoined", "C", block="a")
    run.vote("C", "b", "bb")
    run.commit("CDE", 0, "bb")
