"""A commit that changes an inherited page without having read it stops the clone's writer if the parent has lost that page's object.

It should fail alone, as a statement that reads the page does. With --control no object is lost.
"""

from known_rig import Sites
from rig import args, verdict

with Sites() as (parent, clone):
    session = parent.create().session()
    session.must("CREATE TABLE small (id int PRIMARY KEY, v text); CREATE INDEX ON small (v)")
    session.must("INSERT INTO small SELECT g, md5(g::text) FROM generate_series(1, 50000) g; DELETE FROM small WHERE id % 3 = 0")
    made = clone.make("clone", parent)
    assert made.returncode == 0, made.stdout
    parent.run("down")
    writer, bystander = clone.session(), clone.session()
    writer.must("INSERT INTO small VALUES (3, '0')")
    writer.must("BEGIN; INSERT INTO small VALUES (6, '8')")
    if not args.control:
        for lost in [*parent.archive.glob("*/packs/*"), *parent.archive.glob("*/layers/*/*")]:
            lost.unlink()
    answers = writer("COMMIT"), bystander("SELECT 1")
    verdict(answers[1] != [(1,)], f"the commit: {answers[0]}; another session afterwards: {answers[1]}")
