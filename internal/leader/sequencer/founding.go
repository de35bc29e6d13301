package sequencer

import (
	"fmt"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/system"
)

// chooseFirstIndex makes the first block of a cluster start beyond every index of an earlier cluster; see
// system.FirstIndexes. It must precede every transaction of the term.
func (c *Core) chooseFirstIndex() error {
	if c.head != block.Origin || c.settings.Genesis.HasShortIndexes {
		return nil
	}
	history, err := system.ChooseHistory(system.HistorySource{}, 0, c.time.GetWallTime())
	if err != nil {
		return fmt.Errorf("choose the first index: %w", err)
	}
	c.head.Index = history * system.IndexesPerHistory
	c.appendMaintenance(system.FirstIndexes.Put("", c.head.Index))
	return nil
}
