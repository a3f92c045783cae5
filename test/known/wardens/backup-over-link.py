"""wardens-10: a backup to a symbolic link replaces the link, and leaves the file that it names as it was. CONTROL=1 names that file."""

from rig import *


def play(folder):
    c, real, link = Cluster(folder + "/a").found(), folder + "/other-disk/east.tar", folder + "/east.tar"
    os.mkdir(folder + "/other-disk")
    open(real, "w").write("last week's")
    os.symlink(real, link)
    done = c.command("backup", real if CONTROL else link, check=False)
    return (
        done.returncode == 0 and os.path.getsize(real) < 100 and f"exit 0, the file is unchanged, and the link is {'kept' if os.path.islink(link) else 'gone'}"
    )


main(play)
