package compat

import (
	"fmt"
	"testing"
	"time"

	"github.com/valkey-io/valkey-go"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestValkeyGoWorksWithItsDefaultsAndCachesNoOldValue(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), testcluster.Start(t, 1, 1)
	connect := func() valkey.Client {
		connection, err := valkey.NewClient(valkey.ClientOption{
			InitAddress: []string{cluster.Nodes[1].RESP}, Password: cluster.AdminToken,
		})
		testutil.RequireNoError(t, err)
		t.Cleanup(connection.Close)
		return connection
	}
	reader, writer := connect(), connect()
	for version := range 20 {
		expected := fmt.Sprint(version)
		testutil.RequireNoError(t, writer.Do(ctx, writer.B().Mset().KeyValue().
			KeyValue("a", expected).KeyValue("b", expected).Build()).Error())
		// Invalidation is asynchronous, as in Valkey. Without it, the old value would stay for an hour.
		testcluster.WaitUntil(t, "cached reads return "+expected, func() bool {
			value, err := reader.DoCache(ctx, reader.B().Get().Key("a").Cache(), time.Hour).ToString()
			testutil.RequireNoError(t, err)
			values, err := reader.DoCache(ctx, reader.B().Mget().Key("a", "b").Cache(), time.Hour).AsStrSlice()
			testutil.RequireNoError(t, err)
			return value == expected && values[0] == expected && values[1] == expected
		})
	}
}
