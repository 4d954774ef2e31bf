"""What every story is told with."""

import time

STORIES = {}
OPEN = {}  # by story: the id of a known issue in the README, and a part of how the story fails


class Unfit(Exception):
    """The story could not be played, which says nothing about the promise."""


def story(play):
    STORIES[play.__name__.replace("_", "-")] = play
    return play


def expected_failure(id, symptom):
    def mark(play):
        OPEN[play.__name__.replace("_", "-")] = id, symptom
        return story(play)

    return mark


def wait_for(look, seconds):
    deadline = time.monotonic() + seconds
    while not (seen := look()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return seen


def until(what, look, seconds=90):
    if not (seen := wait_for(look, seconds)):
        raise Unfit(f"waited {seconds} s in vain until {what}")
    return seen
