# A gate on a read-only disk opened again and again (f8-stiles-6)

**Who found it.** An independent test of the gates.

**How it showed.** The disk turned read-only while a fare was unsettled. The gate opened, could not forget the fare, stopped, and was restarted. One fare gave five rides, and was then refunded.

**Cause.** A second tap wrote nothing before it opened.

**Fix.** Before it sends a kept fare, a gate removes its spare file and makes it again. That fails where a fare could not be forgotten, and needs no room on a full disk.

**Test.** "a kept fare opens nothing while it could not be forgotten", for each example gate.

**Cost.** One more sync, at a second tap only.
