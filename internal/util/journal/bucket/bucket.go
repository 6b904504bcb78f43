// Package bucket is a journal's store in a bucket of Amazon S3, or of any service that speaks its protocol and honours If-None-Match.
//
// It uses only the credentials that it is given. The SDK's own search for credentials, which asks a cloud's metadata address, is not linked.
package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// The variables that hold the credentials.
const (
	KeyIDVariable  = "AWS_ACCESS_KEY_ID"
	SecretVariable = "AWS_SECRET_ACCESS_KEY"
)

// An Address is a bucket, with the credentials for it.
type Address struct {
	Name     string `json:"name"`
	Prefix   string `json:"prefix,omitempty"`
	Endpoint string `json:"endpoint,omitempty"`
	Region   string `json:"region"`
	KeyID    string `json:"key_id"`
	Secret   string `json:"secret"`
}

const form = "s3://BUCKET/PREFIX?endpoint=URL&region=NAME"

// Parse reads an address of the form s3://BUCKET/PREFIX?endpoint=URL&region=NAME, in which only the bucket is needed.
// The credentials come from the environment, as do an endpoint and a region that the address lacks.
func Parse(text string) (Address, error) {
	u, err := url.Parse(text)
	if err != nil || u.Host == "" || u.User != nil || u.Port() != "" || u.Fragment != "" {
		return Address{}, fmt.Errorf("a bucket's address has the form %s, with its credentials in %s and %s", form, KeyIDVariable, SecretVariable)
	}
	query, err := url.ParseQuery(u.RawQuery)
	a := Address{
		Name:     u.Host,
		Prefix:   strings.Trim(path.Clean("/"+u.Path), "/"),
		Endpoint: cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL")),
		Region:   cmp.Or(query.Get("region"), os.Getenv("AWS_REGION"), "us-east-1"),
		KeyID:    strings.TrimSpace(os.Getenv(KeyIDVariable)),
		Secret:   strings.TrimSpace(os.Getenv(SecretVariable)),
	}
	query.Del("endpoint")
	query.Del("region")
	if err != nil || len(query) > 0 {
		return Address{}, fmt.Errorf("a bucket's address takes only the options in %s", form)
	}
	if e, err := url.Parse(a.Endpoint); a.Endpoint != "" && (err != nil || e.Scheme != "https" && e.Scheme != "http" || e.Host == "" || e.User != nil) {
		return Address{}, errors.New("a bucket's endpoint is a URL without credentials, such as https://s3.example.org")
	}
	if a.KeyID == "" || a.Secret == "" {
		return Address{}, fmt.Errorf("set %s and %s to the credentials for %s", KeyIDVariable, SecretVariable, a)
	}
	if os.Getenv("AWS_SESSION_TOKEN") != "" {
		return Address{}, errors.New("AWS_SESSION_TOKEN is set, and such credentials could expire during the poll: use a long-term access key")
	}
	return a, nil
}

// String leaves the credentials out.
func (a Address) String() string {
	text := "s3://" + path.Join(a.Name, a.Prefix)
	if a.Endpoint != "" {
		text += "?endpoint=" + a.Endpoint
	}
	return text
}

// stallLimit is how long a server may take to accept a connection, or to begin its answer.
const stallLimit = 10 * time.Second

// A Store holds the objects under one prefix. It sends each request once, and has the methods of journal.Store.
type Store struct {
	client         *s3.Client
	bucket, prefix string
	maxObject      int64
}

// New returns the store in the folder dir below an address.
func New(a Address, dir string, maxObject int64) *Store {
	options := s3.Options{
		Region: a.Region,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: a.KeyID, SecretAccessKey: a.Secret}, nil
		}),
		Retryer: aws.NopRetryer{},
		// Objects carry their own tags, and not every service knows the SDK's checksums.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
		HTTPClient: awshttp.NewBuildableClient().
			WithDialerOptions(func(d *net.Dialer) { d.Timeout = stallLimit }).
			WithTransportOptions(func(t *http.Transport) { t.ResponseHeaderTimeout, t.MaxIdleConnsPerHost = stallLimit, 16 }),
	}
	if a.Endpoint != "" {
		options.BaseEndpoint, options.UsePathStyle = &a.Endpoint, true
	}
	return &Store{s3.New(options), a.Name, path.Join(a.Prefix, dir) + "/", maxObject}
}

// Create stores an object unless its name is taken.
func (s *Store) Create(ctx context.Context, name string, object []byte) error {
	_, err := s.client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: &s.bucket, Key: aws.String(s.prefix + name), Body: bytes.NewReader(object), IfNoneMatch: aws.String("*"),
	})
	// The other answer to a race, 409, only asks for the request again.
	if response, ok := errors.AsType[*awshttp.ResponseError](err); ok && response.HTTPStatusCode() == http.StatusPreconditionFailed {
		return fs.ErrExist
	}
	return err
}

// Get returns an object.
func (s *Store) Get(ctx context.Context, name string) ([]byte, error) {
	answer, err := s.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &s.bucket, Key: aws.String(s.prefix + name)})
	if _, absent := errors.AsType[*types.NoSuchKey](err); absent {
		return nil, fs.ErrNotExist
	} else if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	object, err := io.ReadAll(io.LimitReader(answer.Body, s.maxObject+1))
	if int64(len(object)) > s.maxObject {
		return nil, fmt.Errorf("%s has more than %d bytes", name, s.maxObject)
	}
	return object, err
}

// List returns the names that begin with prefix.
func (s *Store) List(ctx context.Context, prefix string) ([]string, error) {
	var names []string
	pages := s3.NewListObjectsV2Paginator(s.client, &s3.ListObjectsV2Input{Bucket: &s.bucket, Prefix: aws.String(s.prefix + prefix)})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, err
		}
		for _, object := range page.Contents {
			names = append(names, strings.TrimPrefix(aws.ToString(object.Key), s.prefix))
		}
	}
	return names, nil
}

// Delete removes an object, if it exists.
func (s *Store) Delete(ctx context.Context, name string) error {
	_, err := s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.bucket, Key: aws.String(s.prefix + name)})
	return err
}
