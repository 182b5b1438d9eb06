"""The catalog's log. Applying the same records in the same order gives the same catalog.

Records are stored, so a field is only ever added last and with a default. A record's class name
is its stored tag. A new record also joins the union at the end of its module.
"""

from carousel.core.catalog.records.attempts import *
from carousel.core.catalog.records.base import *
from carousel.core.catalog.records.campaigns import *
from carousel.core.catalog.records.inventory import *
from carousel.core.catalog.records.nodes import *
from carousel.core.catalog.records.outputs import *
from carousel.core.catalog.records.people import *
from carousel.core.catalog.records.scheduling import *

AnyRecord = (
    AnyInventoryRecord
    | AnyCampaignsRecord
    | AnyAttemptsRecord
    | AnyNodesRecord
    | AnyOutputsRecord
    | AnySchedulingRecord
    | AnyPeopleRecord
)
