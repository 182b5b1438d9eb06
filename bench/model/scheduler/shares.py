"""The groups' shares of the drives."""

from pathlib import Path

from scheduler.drive_state import Standing
from scheduler.state import DAY, HOUR, TICK_S, Campaign, Group, State

HEAVY_S = 3 * HOUR  # of all drives: a group that needs more is heavy, and may be this far behind


class Shares(State):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.in_arrears = False  # whether any group is

    def update_shares(self) -> None:
        """A heavy group's arrears grow while the others hold more than its share leaves them."""
        busy, self.in_arrears = sum(group.drives for group in self.groups.values()), False
        for group in self.groups.values():
            group.use += (group.drives / self.drives - group.use) * TICK_S / DAY
            short = self.share_of(group) - 1 + (busy - group.drives) / self.drives
            arrears_s = max(0, min(group.arrears_s + short * TICK_S, HEAVY_S))
            group.arrears_s = arrears_s if group.need_s >= HEAVY_S else 0
            self.in_arrears |= group.arrears_s == HEAVY_S
        for group in self.groups.values():
            self.update_standing(group)

    def update_standing(self, group: Group) -> None:
        use = (group.use + group.drives / self.drives * TICK_S / DAY) / self.share_of(group)
        if group.need_s < HEAVY_S:
            group.standing = Standing.BEYOND if self.in_arrears and use > 1 else Standing.LIGHT, 0
        else:
            behind = group.arrears_s == HEAVY_S
            group.standing = Standing.IN_ARREARS if behind else Standing.HEAVY, use

    def count_need(self, c: Campaign) -> None:
        mounts = len(c.stops) + len(c.owed) / 2
        need_s = (c.unread / self.rate + self.toll_s * mounts) / self.drives if c.left else 0
        c.group.need_s += need_s - c.need_s
        c.need_s, c.declared_s = need_s, c.declared_s or need_s
        self.update_standing(c.group)
