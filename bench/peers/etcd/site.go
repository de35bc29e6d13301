package etcd

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"

	"github.com/tidwall/redcon"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/hulvane/epilog/bench/peers/valkey"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
)

// SiteCommand runs one site. It serves its copy on loopback by the few Redis
// commands that the Valkey driver's client uses.
type SiteCommand struct {
	Plan string `required:"" type:"existingdir"`
	Node string `required:""`
}

type site struct {
	subscribers redcon.PubSub

	mutex    sync.RWMutex
	revision int64
	values   map[string]string
}

// Run returns when the watch or the listener fails. After a restart it replays
// every change since the initial data.
func (c *SiteCommand) Run(ctx context.Context) error {
	p, node, err := plan.LoadNode(c.Plan, c.Node)
	if err != nil {
		return err
	}
	// The copy is nearly the whole heap, which the default setting would double.
	debug.SetGCPercent(25)
	s := &site{revision: getInitialRevision(p.Dataset), values: make(map[string]string, p.Dataset.KeyCount)}
	for key, value := range p.Dataset.GenerateItems() {
		s.values[string(key)] = string(value)
	}
	connection, err := newVoterClient(findEndpoints(p, node)...).connect()
	if err != nil {
		return err
	}
	defer connection.Close()
	failures := make(chan error, 2)
	go func() {
		failures <- redcon.ListenAndServe(node.GetLoopbackAddress(clientPortOffset), s.serveCommand, nil, nil)
	}()
	go func() { failures <- s.followWatch(ctx, connection) }()
	return <-failures
}

func (s *site) followWatch(ctx context.Context, connection *clientv3.Client) error {
	for response := range connection.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(s.revision+1)) {
		if err := response.Err(); err != nil {
			return fmt.Errorf("watch after revision %d: %w", s.revision, err)
		}
		s.mutex.Lock()
		for _, event := range response.Events {
			s.revision = event.Kv.ModRevision
			if event.Type == clientv3.EventTypeDelete {
				delete(s.values, string(event.Kv.Key))
			} else {
				s.values[string(event.Kv.Key)] = string(event.Kv.Value)
			}
		}
		s.mutex.Unlock()
		s.subscribers.Publish(valkey.IndexKey, strconv.FormatInt(s.revision, 10))
	}
	return errors.New("the watch ended")
}

func (s *site) serveCommand(connection redcon.Conn, command redcon.Command) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	switch name := strings.ToUpper(string(command.Args[0])); name {
	case "SUBSCRIBE":
		s.subscribers.Subscribe(connection, valkey.IndexKey)
	case "GET", "MGET":
		if name == "MGET" {
			connection.WriteArray(len(command.Args) - 1)
		}
		for _, key := range command.Args[1:] {
			s.writeValue(connection, string(key))
		}
	case "SCAN":
		connection.WriteArray(2)
		connection.WriteBulkString("0")
		connection.WriteArray(len(s.values))
		for key := range s.values {
			connection.WriteBulkString(key)
		}
	default:
		connection.WriteError("ERR unknown command " + name)
	}
}

func (s *site) writeValue(connection redcon.Conn, key string) {
	switch value, found := s.values[key]; {
	case found:
		connection.WriteBulkString(value)
	case key == valkey.IndexKey:
		connection.WriteBulkString(strconv.FormatInt(s.revision, 10))
	default:
		connection.WriteNull()
	}
}
