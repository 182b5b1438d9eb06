"""Workers in virtual time that fail or die."""

from collections import Counter

from carousel.protocol.worker import Ended, Report, WorkerHello
from carousel.sim.scenario import Event


def starts(site):
    return Counter(run.attempt.task for run in site.runs)


def broken(name, from_s, to_s):
    return [Event(kind="campaign_broken", campaign=name, from_s=from_s, to_s=to_s)]


class Pilots:
    """Each worker leaves after `life_s`, and another takes its place."""

    def __init__(self, site, life_s, *, declared, polite=True):
        self.site, self.life_s, self.declared, self.polite = site, life_s, declared, polite

    def run(self, lives):
        for _ in range(lives):
            self.replace(self.life_s if self.declared else None)
            self.site.wait(self.life_s)

    def replace(self, seconds_left):
        site = self.site
        for worker in site.nodes.workers:
            cut = [
                Ended(a.attempt, a.campaign, a.task, a.revision, site.now - run.start_s, "returned")
                for run in worker.running.values()
                for a in [run.attempt]
            ]
            worker.send(Report(ended=cut if self.polite else [], draining=True))
            worker.kill(site.now)
            worker.restart(site.now)
        site.dial()
        for _, message in site.nodes.wire.sent:
            if isinstance(message, WorkerHello):
                message.seconds_left = seconds_left


def fail_at_once(worker, campaign=0, after_s=0.05):
    """Have every task of a campaign, or of all, fail on this worker."""
    start = worker._start

    def starting(attempt, now):
        script = worker._scripts[attempt.campaign]
        seconds, worker.faulty = script.seconds, campaign in (None, attempt.campaign)
        script.seconds = {attempt.task: after_s} if worker.faulty else seconds
        start(attempt, now)
        script.seconds = seconds

    worker._start = starting
