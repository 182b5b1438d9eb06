"""The groups' shares of the drives."""

from scheduler.drive_state import Standing
from scheduler.state import DAY, HOUR, TICK_S, Campaign, Group, State

HEAVY_S = 3 * HOUR  # of all drives: the need of a heavy group, and the most arrears


class Shares(State):
    def update_shares(self) -> None:
        """A group's arrears grow while the others hold more drives than its share leaves them."""
        busy = sum(group.drives for group in self.groups.values())
        for group in self.groups.values():
            group.use += (group.drives / self.drives - group.use) * TICK_S / DAY
            short = self.share_of(group) - 1 + (busy - group.drives) / self.drives
            arrears_s = max(0, min(group.arrears_s + short * TICK_S, HEAVY_S))
            group.arrears_s = arrears_s if group.need_s > 1 else 0
            if group.arrears_s == HEAVY_S:
                group.kept = max(1, int(self.share_of(group) * self.drives))
            elif group.arrears_s < HEAVY_S / 2:
                group.kept = 0
            self.update_standing(group)

    def update_standing(self, group: Group) -> None:
        use = (group.use + group.drives / self.drives * TICK_S / DAY) / self.share_of(group)
        if group.drives < group.kept:
            group.standing = Standing.IN_ARREARS, use
        else:
            group.standing = (
                (Standing.HEAVY, use) if group.need_s >= HEAVY_S else (Standing.LIGHT, 0)
            )

    def count_need(self, c: Campaign) -> None:
        mounts = len(c.stops) + len(c.owed) / 2
        need_s = (
            (c.slowness * c.unread / self.rate + self.toll_s * mounts) / self.drives
            if c.left
            else 0
        )
        c.group.need_s += need_s - c.need_s
        c.need_s, c.declared_s = need_s, c.declared_s or need_s
        self.update_standing(c.group)
