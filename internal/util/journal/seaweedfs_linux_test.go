package journal_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"hustings/internal/util/journal"
	"hustings/internal/util/journal/bucket"
)

// SeaweedFS is a real S3 server that checks signatures.
func TestSeaweedFSHoldsAJournal(t *testing.T) {
	weed, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("SeaweedFS is not installed, which 'make test' does where it has micromamba")
	}
	// A loopback address of the test's own is not enough, since the server also listens on sockets in /tmp that are named after its ports.
	port := 10_000 + 4*rand.IntN(2000)
	host, dir := fmt.Sprintf("127.199.%d.%d", rand.IntN(256), 1+rand.IntN(250)), t.TempDir()
	address := bucket.Address{Name: "journals", Prefix: "a/b", Endpoint: fmt.Sprintf("http://%s:%d", host, port), Region: "us-east-1", KeyID: "id", Secret: "secret"}
	const users = `{"identities": [{"name": "test", "credentials": [{"accessKey": "id", "secretKey": "secret"}], "actions": ["Admin"]}]}`
	wantError(t, os.WriteFile(filepath.Join(dir, "users.json"), []byte(users), 0o600), nil)
	server := exec.CommandContext(t.Context(), weed, "-logtostderr", "server", "-ip="+host, "-master.telemetry=false", "-master.peers=none", "-dir=.",
		"-master.volumeSizeLimitMB=64", "-volume.max=20", "-volume.minFreeSpace=0", "-filer.localSocket=filer.sock",
		fmt.Sprint("-s3.port=", port), fmt.Sprint("-master.port=", port+1), fmt.Sprint("-volume.port=", port+2), fmt.Sprint("-filer.port=", port+3),
		"-s3", "-s3.config=users.json", "-s3.localSocket=s3.sock", "-s3.port.iceberg=0")
	log := must(os.Create(filepath.Join(dir, "log")))
	defer log.Close()
	server.Dir, server.Stderr, server.SysProcAttr = dir, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	wantError(t, server.Start(), nil)
	t.Cleanup(func() { _ = server.Wait() }) // It has been killed.

	client := s3.New(s3.Options{
		Region: address.Region, BaseEndpoint: &address.Endpoint, UsePathStyle: true, Retryer: aws.NopRetryer{},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: address.KeyID, SecretAccessKey: address.Secret}, nil
		}),
	})
	for began := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		if _, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &address.Name}); err == nil {
			break
		} else if time.Since(began) > 3*time.Minute {
			t.Fatalf("%v\n%s", err, must(os.ReadFile(log.Name())))
		}
	}
	holdsAJournal(t, journal.Place{Bucket: address}, 2) // Each race waits seconds for a lock in the server.

	address.Secret = "wrong"
	_, err = journal.Create(t.Context(), journal.Place{Bucket: address}, "refused")
	if err == nil || !strings.Contains(err.Error(), "s3://journals/a/b") || !strings.Contains(err.Error(), "Signature") {
		t.Errorf("a wrong secret gives %v", err)
	}
}
