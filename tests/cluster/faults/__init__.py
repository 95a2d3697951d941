"""The promises, held against real processes that are killed, frozen and cut off.

catalogue.py lists the faults and the moments. trial.py sets them on a drain on rig.py, while
witness.py records what clients see, and history.py judges that record. reports.py does both for
what an operator is told.
"""
