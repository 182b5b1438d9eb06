"""An amendment's files take the place of those that were sent."""

import pytest

from carousel.client.sending import refuse_second_copies
from carousel.errors import BadInput
from carousel.protocol.commands import SettingsChange


@pytest.mark.parametrize(
    ("known", "given", "remedy"),
    [("lib", "lib/scale.py", "lib"), ("scale.py", "lib", "lib/scale.py")],
)
def test_an_edit_is_not_sent_beside_its_old_copy(tmp_path, known, given, remedy):
    (tmp_path / "lib").mkdir()
    (tmp_path / "lib/scale.py").touch()
    given, remedy = str(tmp_path / given), str(tmp_path / remedy)
    with pytest.raises(BadInput, match=f"send {remedy}, instead"):
        refuse_second_copies(SettingsChange(send=[given]), [known])
    refuse_second_copies(SettingsChange(send=[given]), ["other"])
    refuse_second_copies(SettingsChange(send=[given, remedy]), [known])
    refuse_second_copies(SettingsChange(send=[given], sent={known: None}), [known])
