package resp

import (
	"context"
	"encoding/json"
	"syscall"
	"time"

	"github.com/hulvane/epilog/internal/base/handover"
)

// suspendedWriteTimeout is how long a client may take to accept one piece of its replies while all others wait for it.
const suspendedWriteTimeout = 500 * time.Millisecond

// savedSession is all that a connection has between two commands, as a handover passes it to the next program.
// A field of session that outlasts a command and is missing here silently returns to its default.
type savedSession struct {
	ID   int64  `json:"id"`
	Name []byte `json:"name,omitempty"`
	// Secret is that of the token, which the next program checks again. Without one, the rights of the connection
	// come from that program's settings.
	Secret   string `json:"secret,omitempty"`
	IsRESP3  bool   `json:"is_resp3,omitempty"`
	MayWrite bool   `json:"may_write,omitempty"`

	IsTracking      bool `json:"is_tracking,omitempty"`
	CachesNextReply bool `json:"caches_next_reply,omitempty"`

	MinIndex          uint64        `json:"min_index,omitempty"`
	RequestedMinIndex uint64        `json:"requested_min_index,omitempty"`
	LastWriteIndex    uint64        `json:"last_write_index,omitempty"`
	WriteGaps         [][2]uint64   `json:"write_gaps,omitempty"`
	IsLinearizable    bool          `json:"is_linearizable,omitempty"`
	Timeout           time.Duration `json:"timeout,omitempty"`
	MaxStaleness      time.Duration `json:"max_staleness,omitempty"`

	Multi *savedMultiBlock `json:"multi,omitempty"`
	// Input holds the bytes that were received and not executed.
	Input []byte `json:"input,omitempty"`
}

type savedMultiBlock struct {
	Requests      []byte `json:"requests,omitempty"`
	CommandCount  int    `json:"command_count,omitempty"`
	ArgumentCount int    `json:"argument_count,omitempty"`
	IsWrite       bool   `json:"is_write,omitempty"`
	IsAborted     bool   `json:"is_aborted,omitempty"`
}

// Suspend is Shutdown, but passes each plaintext connection to keep instead of closing it. Serve continues
// such a connection if it accepts it as a *handover.Conn.
func (s *Server) Suspend(ctx context.Context, keep handover.KeepFunc) error {
	s.keep.Store(&keep)
	return s.Shutdown(ctx)
}

// limitWriteIfSuspended ends the present or next write to current after suspendedWriteTimeout, once Suspend has begun.
func (c *connection) limitWriteIfSuspended(current socket) {
	if c.server.keep.Load() != nil {
		_ = current.SetWriteDeadline(time.Now().Add(suspendedWriteTimeout)) // If that fails, so does the write.
	}
}

// savedCursor is a scanCursor with its ID and the name of its token.
type savedCursor struct {
	TokenName  string `json:"token_name,omitempty"`
	ID         uint64 `json:"id"`
	PreviousID uint64 `json:"previous_id,omitempty"`
	Index      uint64 `json:"index"`
	NextKey    []byte `json:"next_key"`
	IsOlder    bool   `json:"is_older,omitempty"`
}

// EncodeCursors returns the cursors of all scans, for RestoreCursors in the next program. It follows Suspend.
func (s *Server) EncodeCursors() []byte {
	var saved []savedCursor
	s.cursorTables.Range(func(name, stored any) bool {
		table := stored.(*cursorTable)
		table.mutex.Lock()
		defer table.mutex.Unlock()
		for isOlder, cursors := range map[bool]map[uint64]scanCursor{false: table.newer, true: table.older} {
			for id, cursor := range cursors {
				saved = append(saved,
					savedCursor{name.(string), id, cursor.previousID, cursor.index, cursor.nextKey, isOlder})
			}
		}
		return true
	})
	encoded, _ := json.Marshal(saved) // It holds plain fields only.
	return encoded
}

// RestoreCursors must precede Serve. If encoded is empty or invalid, the scans of the previous program expire.
func (s *Server) RestoreCursors(encoded []byte) {
	var saved []savedCursor
	if json.Unmarshal(encoded, &saved) != nil {
		return
	}
	for _, cursor := range saved {
		stored, _ := s.cursorTables.LoadOrStore(cursor.TokenName,
			&cursorTable{newer: map[uint64]scanCursor{}, older: map[uint64]scanCursor{}})
		cursors := stored.(*cursorTable).newer
		if cursor.IsOlder {
			cursors = stored.(*cursorTable).older
		}
		cursors[cursor.ID] = scanCursor{index: cursor.Index, nextKey: cursor.NextKey, previousID: cursor.PreviousID}
	}
}

// passConnection follows the last use of c. Unless Suspend has ended that between two commands, it does nothing.
func (c *connection) passConnection() {
	keep := c.server.keep.Load()
	socket, isPlaintext := c.socket.(syscall.Conn)
	if keep == nil || !isPlaintext || !c.isAwaitingInput || c.isClosing {
		return
	}
	saved := savedSession{
		ID: c.id, Name: []byte(c.name), IsRESP3: c.reply.isRESP3, MayWrite: c.reply.mayWrite,
		IsTracking: c.isTracking, CachesNextReply: c.cachesNextReply,
		MinIndex: c.options.MinIndex, RequestedMinIndex: c.requestedMinIndex, LastWriteIndex: c.lastWriteIndex,
		IsLinearizable: c.options.Linearizable, Timeout: c.options.Timeout, MaxStaleness: c.options.MaxStaleness,
		Input: c.input.data,
	}
	if c.caller != nil {
		saved.Secret = c.caller.GetSecret()
	}
	for _, gap := range c.writeGaps {
		saved.WriteGaps = append(saved.WriteGaps, [2]uint64{gap.lowerIndex, gap.upperIndex})
	}
	if m := c.multi; m != nil {
		saved.Multi = &savedMultiBlock{m.requests.data, m.commandCount, m.argumentCount, m.isWrite, m.isAborted}
	}
	encoded, _ := json.Marshal(saved) // It holds plain fields only.
	(*keep)(socket, encoded)
}

// restoreSession continues the session that passConnection has encoded. After an error the connection must close.
func (c *connection) restoreSession(encoded []byte) error {
	var saved savedSession
	if err := json.Unmarshal(encoded, &saved); err != nil {
		return err
	}
	c.id, c.name, c.reply.isRESP3, c.reply.mayWrite = saved.ID, string(saved.Name), saved.IsRESP3, saved.MayWrite
	c.isTracking, c.cachesNextReply = saved.IsTracking, saved.CachesNextReply
	c.requestedMinIndex, c.lastWriteIndex = saved.RequestedMinIndex, saved.LastWriteIndex
	c.options.MinIndex, c.options.Linearizable = saved.MinIndex, saved.IsLinearizable
	c.options.Timeout, c.options.MaxStaleness = saved.Timeout, saved.MaxStaleness
	for _, gap := range saved.WriteGaps {
		c.writeGaps = append(c.writeGaps, writeGap{gap[0], gap[1]})
	}
	if saved.Secret != "" {
		if err := c.authenticateToken([]byte(saved.Secret)); err != nil {
			return err
		}
	}
	if m := saved.Multi; m != nil {
		c.multi = &multiBlock{c.server.newBuffer(), m.CommandCount, m.ArgumentCount, m.IsWrite, m.IsAborted}
		if err := c.restoreBuffer(&c.multi.requests, m.Requests); err != nil {
			return err
		}
	}
	return c.restoreBuffer(&c.input, saved.Input)
}

func (s *session) restoreBuffer(b *buffer, requests []byte) error {
	s.useShare(b, s.selectShare(requests))
	err := b.waitForSpace(s.server.draining, len(requests))
	if err == nil {
		b.data = append(b.data, requests...)
	}
	return err
}

// reserveInheritedID keeps the IDs of new connections above that of an inherited one. The listener returns
// all inherited connections first.
func (s *Server) reserveInheritedID(encoded []byte) {
	var saved struct {
		ID int64 `json:"id"`
	}
	if json.Unmarshal(encoded, &saved) == nil && saved.ID > s.inheritedID.Load() {
		s.inheritedID.Store(saved.ID)
	}
}
