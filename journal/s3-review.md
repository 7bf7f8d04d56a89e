# Review of S3Store against the AWS documentation

## Problem

`S3Store` has been run against MinIO, SeaweedFS and the test rig, but never against Amazon S3. A model
that did not write it therefore read it against AWS's own descriptions. No request went to AWS.

## Sources

- botocore 1.43.11, read locally: the S3 API model with its documentation and error list
  (`data/s3/2006-03-01/service-2.json`), the endpoint rules of S3 and STS, `data/partitions.json`,
  `data/_retry.json`, `retries/standard.py`, `credentials.py` and `configprovider.py`.
- The opening sections of these pages at docs.aws.amazon.com:
  `AmazonS3/latest/userguide/conditional-writes.html`, `sdkref/latest/guide/feature-ss-endpoints.html`,
  `sdkref/latest/guide/feature-imds-credentials.html` and
  `cli/latest/userguide/cli-configure-endpoints.html`; and `conditional-writes-enforce.html` of the
  S3 user guide at docs.amazonaws.cn.
- Pull request 719 of aws/aws-sdk-kotlin, on expired instance credentials.

## Mismatches, all fixed

| Subject | AWS | Before |
|---|---|---|
| Endpoint precedence | Service variable, global variable, `services` section, profile | The section was ignored, so data meant for a private store went to Amazon. STS ignored the profile |
| Endpoint switches | FIPS, dual-stack, ignoring configured endpoints, `addressing_style` | Silently ignored |
| Partitions | `eusc-` regions are in `amazonaws.eu` | `amazonaws.com` |
| Throttling | Recognized by error code, also with status 400 | Final `INVALID_ARGUMENT`. Matters with KMS keys |
| Damage in transit | `BadDigest` is retried | Final. The SHA-256 mismatch is now retried too |
| Expired token | `TokenRefreshRequired` as well as `ExpiredToken` | No refresh |
| STS | Throttling and `IDPCommunicationError` are transient, with status 400 | Failed the start-up at once |
| Instance role | Expired credentials stay usable while the metadata service is impaired | Every request failed locally |
| Instance role | Used with any endpoint; IPv6 mode; profile settings | Requests to an interface endpoint were unsigned |
| Web identity | Needs a role ARN | Sent an empty one |

Also fixed: an empty 404 reply to a listing or an unconditional PUT meant "no such key"; a directory
bucket was not refused; the error for an unknown URL scheme repeated a secret in the URL; and an
unreachable store was retried silently for 30 s (60 s by a starting node).

## In agreement

- Conditional PUT: 412 is final, 409 is retried, and 404 with `If-Match` counts as a failed condition.
- ETags are opaque. With KMS they are no digest of the content, and nothing compares them with one.
  Encryption headers go with PUT and with copies, which do not inherit them, and never with GET.
- One range in each GET, with `Content-Range` checked. A copy's 200 reply is parsed for an error.
- Paging follows `IsTruncated` and the token, so a short or empty page does not end a listing.
- The order of credential sources, apart from the refused profile kinds.
- Signing was only read: one encoding of the key, sorted query and headers, and the session token
  signed. MinIO checks the signatures in the contract suite.

## Deliberate differences

| The SDKs | Coldpage | Why |
|---|---|---|
| Send `encoding-type=url` | Does not | It protects XML parsers from control characters. Our keys have none, and pugixml accepts a reference to one in a foreign key |
| Follow a redirect to the bucket's region | Names the region in an error | Another region adds latency and transfer charges to every request |
| Compensate for clock skew (some) | Reports `RequestTimeTooSkewed` | A clock that is 15 minutes ahead would also expire retained versions early |
| Send a checksum with each PUT | Relies on TLS or the signed hash, and on its own checksums | A default Object Lock retention needs one, but would also keep every replaced manifest |
| Ask the metadata service for any endpoint | Only for Amazon's domains | A local store would wait for its timeout, or receive the role's token |
