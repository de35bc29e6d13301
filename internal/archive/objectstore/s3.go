package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/url"
	"os"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// maxAttemptCount is low because the archiver repeats what fails, and a command should report it.
	maxAttemptCount = 4
	// maxIdleConnections keeps the connections of a query's concurrent reads.
	maxIdleConnections = 64
	// maxDeleteCount is S3's limit for one request.
	maxDeleteCount = 1000
)

// bucketStore has the objects under prefix in one bucket.
type bucketStore struct {
	client         minio.Core
	bucket, prefix string
}

// openBucket takes the server and the credentials from the environment variables of AWS's own tools.
//
// The endpoint has no default, and no instance metadata service is asked for credentials. An archive holds every
// value in the clear, so it goes only to a server that the operator has named.
func openBucket(path string) (Store, error) {
	bucket, prefix, _ := strings.Cut(path, "/")
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		prefix += "/"
	}
	endpointText := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"))
	endpoint, err := url.Parse(endpointText)
	if err != nil || !slices.Contains([]string{"http", "https"}, endpoint.Scheme) ||
		strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL is %q, expected the URL of the S3 server without a path, such as "+
			"https://s3.eu-west-1.amazonaws.com", endpointText)
	}
	secrets := credentials.NewChainCredentials([]credentials.Provider{
		&credentials.EnvAWS{}, &credentials.FileAWSCredentials{},
	})
	if value, err := secrets.GetWithContext(nil); err != nil || value.AccessKeyID == "" {
		return nil, errors.New("S3 needs credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or " +
			"AWS_SHARED_CREDENTIALS_FILE")
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = maxIdleConnections
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: secrets, Secure: endpoint.Scheme == "https", Transport: transport, MaxRetries: maxAttemptCount,
		Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	})
	if err != nil {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL is %q: %w", endpointText, err)
	}
	return &bucketStore{client: minio.Core{Client: client}, bucket: bucket, prefix: prefix}, nil
}

func (b *bucketStore) wrapError(operation, name string, err error) error {
	if err == nil {
		return nil
	} else if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = ErrNotFound
	}
	return fmt.Errorf("%s s3://%s/%s%s: %w", operation, b.bucket, b.prefix, name, err)
}

func (b *bucketStore) Put(ctx context.Context, name string, content io.Reader, size int64) error {
	// With Content-MD5 the server refuses damaged bytes. Buckets with object lock require it.
	options := minio.PutObjectOptions{SendContentMd5: true, DisableContentSha256: true}
	_, err := b.client.Client.PutObject(ctx, b.bucket, b.prefix+name, content, size, options)
	return b.wrapError("write", name, err)
}

func (b *bucketStore) Open(ctx context.Context, name string, offset, size int64) (io.ReadCloser, error) {
	if size == 0 { // HTTP has no empty range.
		return io.NopCloser(strings.NewReader("")), nil
	}
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+size-1); err != nil {
		return nil, err
	}
	content, _, _, err := b.client.GetObject(ctx, b.bucket, b.prefix+name, options)
	return content, b.wrapError("read", name, err)
}

func (b *bucketStore) List(ctx context.Context, directory, startAfter string) iter.Seq2[string, error] {
	options := minio.ListObjectsOptions{Prefix: b.prefix + directory + "/", Recursive: true}
	if startAfter != "" {
		options.StartAfter = b.prefix + startAfter
	}
	return func(yield func(string, error) bool) {
		for object := range b.client.ListObjectsIter(ctx, b.bucket, options) {
			err := b.wrapError("list", directory, object.Err)
			if !yield(strings.TrimPrefix(object.Key, b.prefix), err) || err != nil {
				return
			}
		}
		if ctx.Err() != nil { // The library then ends the listing as if it were complete.
			yield("", b.wrapError("list", directory, ctx.Err()))
		}
	}
}

func (b *bucketStore) Delete(ctx context.Context, names []string) error {
	for batch := range slices.Chunk(names, maxDeleteCount) {
		objects := make([]minio.ObjectInfo, len(batch))
		for i, name := range batch {
			objects[i].Key = b.prefix + name
		}
		results, err := b.client.RemoveObjectsWithIter(ctx, b.bucket, slices.Values(objects),
			minio.RemoveObjectsOptions{})
		if err == nil {
			for result := range results {
				err = cmp.Or(err, result.Err)
			}
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return b.wrapError("delete", batch[0], err)
		}
	}
	return nil
}
