package render

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/google/renameio/v2"
)

// entriesChunkSize is the number of items that are encoded at once, so that the record is never whole in memory.
const entriesChunkSize = 4096

// entriesHeader starts the record of the entries that an output file was rendered from. Chunks of items follow it.
//
// A file's syntax cannot be parsed back in general, and the store has no old values. So without this record, a
// render that starts beside a fault could not keep the previous values of the keys in the fault's transaction.
type entriesHeader struct {
	Prefix, ClusterID, Site string
	Index                   uint64
	ItemCount               int
	Withheld                [][]withheldEntry
	SyntaxKeys              []string
}

type withheldEntry struct {
	Key    string
	Stored storedValue
}

// pendingEntries is the next record. It is as large as the output file, so it is written while that is formatted.
type pendingEntries struct {
	// file and err may be read after writer has ended. file is nil if it could not be created.
	writer   sync.WaitGroup
	file     *renameio.PendingFile
	err      error
	isClosed atomic.Bool
}

// startEntries starts to write the record of snapshot, for the output file at path. snapshot must not change
// until close has returned.
func startEntries(path string, snapshot *Snapshot) *pendingEntries {
	entries := &pendingEntries{}
	entries.writer.Go(func() { entries.err = entries.writeRecord(path, snapshot) })
	return entries
}

// close ends the writing, and removes the temporary file unless it was renamed.
func (p *pendingEntries) close() {
	p.isClosed.Store(true)
	if p.writer.Wait(); p.file != nil {
		_ = p.file.Cleanup()
	}
}

func (p *pendingEntries) writeRecord(path string, snapshot *Snapshot) error {
	header := entriesHeader{
		Prefix: snapshot.Prefix, ClusterID: snapshot.clusterID, Site: snapshot.siteName, Index: snapshot.Index,
		ItemCount: len(snapshot.Items), SyntaxKeys: snapshot.syntaxKeys,
	}
	if snapshot.withheld != nil {
		for _, group := range snapshot.withheld.groups {
			changes := listChanges(group)
			entries := make([]withheldEntry, len(changes))
			for i, change := range changes {
				entries[i] = withheldEntry{change.key, change.storedValue}
			}
			header.Withheld = append(header.Withheld, entries)
		}
	}
	outputStatus, err := os.Stat(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if p.file, err = createPrivateSibling(path, entriesSuffix, outputStatus); err != nil {
		return err
	}
	encoder := gob.NewEncoder(p.file)
	if err := encoder.Encode(header); err != nil {
		return err
	}
	for chunk := range slices.Chunk(snapshot.Items, entriesChunkSize) {
		if p.isClosed.Load() {
			return fs.ErrClosed
		} else if err := encoder.Encode(chunk); err != nil {
			return err
		}
	}
	return p.file.Sync()
}

// readEntries returns the selected state that the file was last rendered from, or nil if there is no record of one
// with prefix. A record that is older than the file, which an earlier release has then rendered, does not count.
func (f *File) readEntries(prefix string) (*mirror, error) {
	path, err := resolveLinks(f.Path)
	if err != nil {
		return nil, err
	}
	state, err := readFileState(path)
	if err != nil || state.Index == 0 {
		return nil, err
	}
	file, err := os.Open(buildSiblingPath(path, entriesSuffix))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	decoder := gob.NewDecoder(bufio.NewReader(file))
	var header entriesHeader
	if err := decoder.Decode(&header); err != nil {
		return nil, fmt.Errorf("read %s: %w", file.Name(), err)
	} else if header.Prefix != prefix || header.Index < state.Index {
		return nil, nil
	}
	m := &mirror{
		prefix: prefix, clusterID: header.ClusterID, siteName: header.Site, index: header.Index,
		withheld: &withheldKeys{}, syntaxKeys: header.SyntaxKeys,
	}
	for count := 0; count < header.ItemCount; {
		var chunk []Item
		if err := decoder.Decode(&chunk); err != nil {
			return nil, fmt.Errorf("read %s: %w", file.Name(), err)
		}
		for _, item := range chunk {
			m.values.Load(item.Key, item.Value)
		}
		count += len(chunk)
	}
	for _, entries := range header.Withheld {
		group := &keyGroup{}
		for _, entry := range entries {
			group.Load(entry.Key, entry.Stored)
		}
		m.withheld.groups = append(m.withheld.groups, group)
	}
	return m, nil
}
