package reads

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/internal/harness/bench/driver/epilog"
)

// measureRanges measures serializable reads of one key over the etcd protocol.
func measureRanges(keys distribution) measureFunc {
	const connectionCount = 8
	return func(ctx context.Context, measured *target) (sample, error) {
		clients := make(chan etcdserverpb.KVClient, clientCount)
		for range connectionCount {
			address := measured.replica.GetLoopbackAddress(measured.layout.etcdPortOffset)
			connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
			if err != nil {
				return sample{}, err
			}
			defer connection.Close()
			for range clientCount / connectionCount {
				clients <- etcdserverpb.NewKVClient(connection)
			}
		}
		return loopClients(clientCount, keys,
			func(ctx context.Context, _ *target, keys *keySource) (exchangeFunc, error) {
				client := <-clients
				return func() (int, error) {
					id, key := keys.drawKey()
					response, err := client.Range(ctx, &etcdserverpb.RangeRequest{Key: key, Serializable: true})
					if err != nil {
						return 0, err
					} else if len(response.Kvs) == 0 {
						return 1, keys.verifyValue(id, nil)
					}
					return 1, keys.verifyValue(id, response.Kvs[0].Value)
				}, nil
			})(ctx, measured)
	}
}

// httpConnection sends GET requests to the measured Epilog node.
type httpConnection struct {
	*bufio.ReadWriter
	address string
}

func (t *target) dialHTTP(ctx context.Context) (httpConnection, error) {
	address := t.replica.GetLoopbackAddress(epilog.HTTPPortOffset)
	socket, err := dialTCP(ctx, address)
	return httpConnection{bufio.NewReadWriter(bufio.NewReader(socket), bufio.NewWriter(socket)), address}, err
}

func (c httpConnection) sendGet(path string) (*http.Response, error) {
	fmt.Fprintf(c, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", path, c.address)
	if err := c.Flush(); err != nil {
		return nil, err
	}
	return http.ReadResponse(c.Reader, nil)
}

func connectForHTTPGets(ctx context.Context, measured *target, keys *keySource) (exchangeFunc, error) {
	connection, err := measured.dialHTTP(ctx)
	var body bytes.Buffer
	return func() (int, error) {
		id, key := keys.drawKey()
		response, err := connection.sendGet("/v1/kv/" + string(key))
		if err != nil {
			return 0, err
		}
		defer response.Body.Close()
		body.Reset()
		switch _, err := body.ReadFrom(response.Body); {
		case err != nil:
			return 0, err
		case response.StatusCode == http.StatusNotFound:
			return 1, keys.verifyValue(id, nil)
		case response.StatusCode != http.StatusOK:
			return 0, fmt.Errorf("status %d: %s", response.StatusCode, &body)
		}
		return 1, keys.verifyValue(id, body.Bytes())
	}, err
}

// connectForReads reads several keys at one index: POST /v1/read, or etcd's Txn.
func connectForReads(ctx context.Context, measured *target, keys *keySource) (exchangeFunc, error) {
	ids, names := make([]dataset.KeyID, multiKeyCount), make([]string, multiKeyCount)
	return func() (int, error) {
		for i := 0; i < len(ids); {
			if id, key := keys.drawKey(); !slices.Contains(ids[:i], id) {
				ids[i], names[i] = id, string(key)
				i++
			}
		}
		values, _, err := measured.reader.Read(ctx, names, 0)
		for i := 0; i < len(ids) && err == nil; i++ {
			err = keys.verifyValue(ids[i], values[i])
		}
		return len(ids), err
	}, nil
}

func connectForShortScans(ctx context.Context, measured *target, keys *keySource) (exchangeFunc, error) {
	return func() (int, error) {
		firstRow := keys.random.Uint64N(keys.Dataset.KeyCount/100) * 100
		return verifyRows(keys, firstRow, 100, func(prefix string, visit visitFunc) error {
			_, err := measured.reader.Scan(ctx, prefix, 0, visit)
			return err
		})
	}, nil
}

type visitFunc = func(key string, value []byte)

// measureLongScan verifies the items after the scan.
// Regenerating the values would otherwise count toward the time of either system.
func measureLongScan(ctx context.Context, measured *target) (sample, error) {
	const rowCount = 1_000_000
	var elapsed time.Duration
	keyCount, err := verifyRows(measured.newKeySource(uniform), 0, rowCount,
		func(prefix string, visit visitFunc) error {
			keys, values := make([]string, 0, rowCount), make([][]byte, 0, rowCount)
			start := time.Now()
			_, err := measured.reader.Scan(ctx, prefix, 0, func(key string, value []byte) {
				keys, values = append(keys, key), append(values, value)
			})
			elapsed = time.Since(start)
			for i, key := range keys {
				visit(key, values[i])
			}
			return err
		})
	return sample{keyCount: uint64(keyCount), elapsed: elapsed}, err
}

// verifyRows calls scan for rowCount rows of one namespace, a power of ten that divides
// firstRow. It verifies their order and values, and that none is missing.
func verifyRows(
	keys *keySource, firstRow, rowCount uint64, scan func(prefix string, visit visitFunc) error,
) (keyCount int, err error) {
	const rowDigitCount = 9
	row, class := firstRow, dataset.Initial
	expected := keys.Dataset.AppendKey(nil, dataset.NewKeyID(row, class))
	prefix := string(expected[:bytes.IndexByte(expected, '/')+1+rowDigitCount-len(fmt.Sprint(rowCount-1))])
	var wrongAnswer error
	// verifyUntil visits each key that could exist, up to key.
	verifyUntil := func(key string, value []byte) (isMatched bool) {
		for !isMatched && wrongAnswer == nil && len(expected) > len(prefix) &&
			string(expected[:len(prefix)]) == prefix && row < keys.Dataset.KeyCount {
			isMatched = string(expected) == key
			_, wrongAnswer = keys.ValidateAnswer(dataset.NewKeyID(row, class), value, isMatched)
			class++
			if class > dataset.Inserted {
				row, class = row+1, dataset.Initial
			}
			expected = keys.Dataset.AppendKey(expected[:0], dataset.NewKeyID(row, class))
		}
		return isMatched
	}
	err = scan(prefix, func(key string, value []byte) {
		keyCount++
		if !verifyUntil(key, value) && wrongAnswer == nil {
			wrongAnswer = fmt.Errorf("the scan of %q returned key %q out of order, or without a write", prefix, key)
		}
	})
	verifyUntil("", nil)
	return keyCount, cmp.Or(err, wrongAnswer)
}
